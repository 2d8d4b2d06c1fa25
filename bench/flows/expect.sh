# Expect, typing at a shell on a pseudo-terminal
create() {
  c_project 30
  echo 'set timeout 600; spawn sh; expect -re {[#$] $}
    foreach file [lsort [glob src/*.c]] { send "gcc -O2 -c $file\r"; expect -re {[#$] $} }
    send "gcc -o app *.o; exit\r"; expect eof' >drive.exp
}
edit() { edit_c_project "$1"; }
work() { expect drive.exp; }
check() { ./app; }
