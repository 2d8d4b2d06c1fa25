cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.20)
project(demo C)
add_library(part SHARED part.c)
add_executable(demo main.c)
target_link_libraries(demo part)
END
echo 'int part(void) { return 7; }' >part.c
echo 'int part(void); int main(void) { return part(); }' >main.c
cmake -B out -G Ninja >/dev/null
ninja -C out >/dev/null; out/demo || echo $?
sleep 0.02; sed -i s/7/8/ part.c
ninja -C out | wc -l; out/demo || echo $?
ninja -C out | tail -1
