# Looks at its own processes in every way that scripts do, with guesses in between that --chaos makes fail.
# It prints the same on local disk and in a job. Its argument is a name that no other process has.
name=$1
echo -n "$name" >/proc/$$/comm
guess() { for _ in 1 2 3 4; do [ -e absent ] || sleep 0.02; done; }
same() { [ "$1" -eq "$2" ] && echo same || echo "$1 is not $2"; }

guess
mkfifo "$TMPDIR/gate"
perl -e '-e "absent" for 1 .. 5; fork or exit 7; open GATE, "<", shift; <GATE>' "$TMPDIR/gate" &
child=$!
exec 3>"$TMPDIR/gate"
guess

pgrep -cx "$name"
same "$(pgrep -xP $$ perl)" $child
same "$(ps -o ppid= -p $child)" $$
same "$(ps -o pid= -p $$)" $$
same "$(ps -o pgid= -p $child)" "$(ps -o pgid= -p $$)"
same "$(ps -Lo tid= -p $child)" $child
same "$(ls /proc/$$/task)" $$
same "$(awk '/^PPid/ { print $2 }' /proc/$child/status)" $$
same "$(sh -c 'read -r pid _ </proc/self/stat; echo $((pid - $$))')" 0
same "$(cd /proc/$child && cut -d' ' -f4 ./stat)" $$
grep -cw $child /proc/$$/task/$$/children
find /proc -maxdepth 1 -name $child -type d 2>/dev/null | wc -l
until [ "$(ps -o s=,comm= --ppid $child)" = "Z perl" ] || [ $((++tries)) = 500 ]; do sleep 0.02; done
ps -o s=,comm= --ppid $child

# A descriptor outlasts a rollback of the process that it tells of.
exec 4</proc/$$/stat
started=$(cut -d' ' -f22 /proc/$$/stat)
guess
read -ra fields <&4
same "${fields[0]}" $$
same "${fields[21]}" "$started"

pkill -xP $$ perl
wait $child || echo "ended with $?"
ps -p $child >/dev/null || echo gone
