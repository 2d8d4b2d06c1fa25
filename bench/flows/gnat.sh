# gnatmake, which schedules an Ada build by itself
create() {
  edit 0
  for n in $(seq 60); do
    echo "package P$n is function F return Integer; end P$n;" >"p$n.ads"
    echo "with Common; package body P$n is function F return Integer is (Common.Scale * $n); end P$n;" >"p$n.adb"
  done
  { seq -f 'with P%g;' 60; echo "with Ada.Text_IO; procedure App is begin Ada.Text_IO.Put_Line (Integer'Image (0"; seq -f '+ P%g.F' 60; echo ')); end App;'; } >app.adb
}
edit() {
  echo "package Common is Scale : constant := $(($1 + 1)); end Common;" >common.ads
  touch -d "2020-01-0$(($1 + 1))" common.ads # gnatmake takes times within 2 s of each other for the same
}
work() { gnatmake -j8 -O2 app; }
check() { ./app; }
