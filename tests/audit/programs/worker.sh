#!/bin/bash
# worker.sh WORKER PACE OPERATION...: does each with ordinary tools, and prints "WORKER INDEX START RESULT".
# CASE names the case, OUTSIDE is a local folder, and PORT is the recorder's. Any surprise ends it.
set -euo pipefail
shopt -s inherit_errexit
export LC_ALL=C
worker=$1 pace=$2
shift 2

overwrite() { dd of="$1" conv=notrunc status=none <<<"$2"; } # unlike `>`, it reports a failed close

value_of() {
  case $1 in
  stamp) value=$(stat -c %03Y stamp) ;;
  length) value=$(stat -c %03s length) ;;
  mode) value=$(stat -c %a mode) && printf -v value %03d $((8#$value - 256)) ;;
  pointer) value=$(cat work/pointer/value) ;;
  swap*) value=$(uniq "work/$1") ;;
  *) value=$(cat "$1") ;;
  esac || return
  value=${value:-255}
  echo "${value//$'\n'/+}"
}

set_value() {
  case $1 in
  stamp) touch -c -d "@$number" stamp ;;
  length) truncate -s $((10#$number)) length ;;
  mode) chmod "$(printf %o $((10#$number + 256)))" mode ;;
  alias) overwrite work/first/alias "$number" ;;
  pointer)
    mkdir "work/$number"
    overwrite "work/$number/value" "$number"
    ln -s "$number" "work/new$number"
    mv -T "work/new$number" work/pointer
    ;;
  esac
}

# attempt COMPLAINT COMMAND...: the result is "yes", or "no" if it fails with that complaint.
attempt() {
  local said
  result=yes
  said=$("${@:2}" 2>&1) && return
  result=no
  [[ $said == *"$1"* ]] || { echo "$said" >&2 && exit 3; }
}

increment() {
  local n
  n=$(cat "$1") && printf -v n %03d $((10#$n + 1)) && overwrite "$1" "$n" && echo "$n"
}
export -f increment overwrite

under_mkdir() {
  attempt "File exists" mkdir "$1"
  if [[ $result == yes ]]; then
    result=$(increment "$kind")
    rmdir "$1"
  fi
}

under_flock() { result=$(flock -n -E 9 "$1" bash -c "increment $kind") || { (($? == 9)) && result=no; } || exit 3; }

# Leaves a token that is new in every execution, so that one from an undone execution stands out.
mint() {
  local nonce=${EPOCHREALTIME/./}
  local token=tok-$nonce-$CASE-$number-$1-$nonce.
  overwrite "made/$token" "$token" && overwrite "$OUTSIDE/$token" "$token" && echo "$1 $token"
}

produce() { value=$(value_of "$name") && mint "$value" || echo failed; }

consume() {
  local value token
  read -r value token && [[ $token ]] || exit 3
  tee -a log <<<"$number=$value" >/dev/null
  echo "$token" >>"$OUTSIDE/ledger"
  [[ $channel != tcp ]] || echo "$token" >"/dev/tcp/127.0.0.1/$PORT"
  echo "$value $token"
}

# The value reaches consume() through that channel alone.
derive() {
  local value status=0 relay=$OUTSIDE/relay$number
  case $channel in
  pipe | tcp) produce | consume ;;
  status)
    (value=$(value_of "$name") || exit 254 && exit $((10#$value))) || status=$?
    ((status != 254)) || exit 3
    mint "$(printf %03d $status)" | consume
    ;;
  file)
    (produce &) >"$relay" # an orphan, whose exit tells us nothing
    until [[ -s $relay ]]; do sleep 0.005; done
    consume <"$relay"
    ;;
  fifo)
    mkfifo "$relay"
    produce >"$relay" &
    consume <"$relay"
    ;;
  esac
}

index=0
for operation in "$@"; do
  IFS=: read -r kind number name channel <<<"$operation"
  start=$EPOCHREALTIME result=yes
  [[ $name != folder* ]] || kind=${kind/create/mkdir} kind=${kind/remove/rmdir}
  case $kind in
  mkdir) attempt "File exists" mkdir "names/$name" ;;
  rmdir) attempt "No such file" rmdir "names/$name" ;;
  set) set_value "$name" ;;
  size) result=$(stat -Lc %s log) ;;
  get) result=$(value_of "$name") ;;
  log) result=$(paste -sd, log) ;;
  list) result=$(ls -m names | tr -d ' ') ;;
  probe) attempt "No such file" stat "names/$name" ;;
  create) attempt "File exists" dd if=/dev/null of="names/$name" conv=excl status=none ;;
  remove) attempt "No such file" unlink "names/$name" ;;
  put) overwrite "$name" "$number" ;;
  clobber) tee "$name" <<<"$number" >/dev/null ;;
  append) tee -a log <<<"$number" >/dev/null ;;
  haul)
    overwrite "work/cargo$number" "$number"
    tee -a log <<<"$number" >/dev/null
    mv "work/cargo$number" "$OUTSIDE"
    ;;
  swap)
    [[ $name == swap1 ]] && lines=20000 || lines=1
    awk "BEGIN { while (n++ < $lines) print \"$number\" }" | dd of="work/new$number" bs=1M status=none
    mv "work/new$number" "work/$name"
    ;;
  count) under_mkdir work/lock ;;
  gate) under_mkdir "$OUTSIDE/lock" ;;
  tally) under_flock tally ;;
  ward) under_flock work/guard ;;
  derive) result=$(derive) ;;
  esac
  echo "$worker $((index++)) $start $result"
  [[ $pace == 0 ]] || sleep "$pace"
done
