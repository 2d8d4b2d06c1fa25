# GNU parallel runs a sweep, with a job log and a directory of results
create() { printf '%s\n' '#!/bin/sh' 'awk -v n="$1" -v k="$(cat gain)" "BEGIN { for (i = 0; i < 300000; i++) s += i % (n + k); print n, s }"' >point; chmod +x point; edit 0; }
edit() { echo $(($1 + 2)) >gain; }
work() { rm -rf out; seq 80 | parallel --will-cite -j4 --joblog log --results out ./point; }
check() { cat out/1/*/stdout | sort -n | cksum; }
