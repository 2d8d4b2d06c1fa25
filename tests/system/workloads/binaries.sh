# Static programs, Go, and a program whose interpreter, libraries and dynamic linker are all here.
echo 'int puts(const char*); int main(void) { return puts("hello") < 0; }' >hello.c
cc -static -o static hello.c; ./static
etcd --version | sed -n 1p
mkdir lib; cp /bin/dash /lib/x86_64-linux-gnu/libc.so.6 /lib64/ld-linux-x86-64.so.2 lib
cc -o own hello.c -Wl,-rpath,'$ORIGIN/lib',-dynamic-linker,"$PWD/lib/ld-linux-x86-64.so.2"; ./own
printf '#!%s\necho interpreted\n' "$PWD/lib/dash" >script; chmod +x script; LD_LIBRARY_PATH=lib ./script
cc -fuse-ld=gold -o mapped hello.c; ./mapped; cksum mapped
