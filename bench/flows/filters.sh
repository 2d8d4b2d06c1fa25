# A script that sifts a long log through pipelines of filters
create() { seq -f 'cycle %.0f value' 1000000 >log; }
edit() { echo "cycle $1 error" >>log; }
work() {
  tr -s ' ' <log | awk '{ print $3, $2 }' | cut -c1-12 >columns
  sed 's/value/v/' log | tee short | gzip -1n >short.gz
  grep 77 log | while read -r _ cycle _; do echo "$cycle"; done >sevens
}
check() { cksum columns short short.gz sevens; }
