# Redirections, substitutions, traps, coprocesses and FIFOs.
mkdir -p a/b; cd a/b; pwd -P | sed 's|.*/a/|a/|'; cd ../..
seq 1000 >numbers; { read -r one; read -r two; head -1; } <numbers; echo "$one $two"
diff <(sort -r numbers | sort -n) numbers
tee >(wc -l >count) <numbers >/dev/null; wait $!; cat count
cat <<END | rev
$(seq 30000 | tail -1)
END
yes | head -2 || echo "yes ended with ${PIPESTATUS[0]}"
exec 3<>both; echo text >&3; cat /dev/fd/3; exec 3>&-
trap 'echo caught $(cat count)' USR1; kill -USR1 $$
sleep 100 & kill $!; wait $! || echo "killed: $?"
timeout 0.1 sleep 100 || echo "timed out: $?"
coproc { read -r line; echo "$line $(cat count)"; read -r; }
echo hello >&"${COPROC[1]}"; read -r reply <&"${COPROC[0]}"; echo >&"${COPROC[1]}"; wait; echo "$reply"
mkfifo fifo; cat numbers >fifo & tail -1 <fifo; wait
seq 20 | xargs -P4 -I{} sh -c 'echo {} >>log'; sort -n log | cksum
folder=$(mktemp -d); cp -a a numbers "$folder"; mv "$folder/numbers" "$folder/moved"; ln -s moved "$folder/link"
chmod 600 "$folder/link"; mv "$folder" back; find back -printf '%p %y %m\n' | sort
printf '#!/bin/sh\necho script "$@"\n' >script; chmod +x script; ./script ran
truncate -s 8M sparse; echo end >>sparse; cp sparse copy; tail -c 4 copy; rm sparse copy
