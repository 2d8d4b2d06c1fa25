# Made the archives of clusters: see README.md. Run it as root in an empty folder, with that release's programs on the PATH:
#   unshare --net --mount --pid --fork --mount-proc bash make-cluster.sh ARCHIVE [lists [packs]]
set -e
fill=$(dirname "$(realpath "$0")")/fill.sh
/usr/bin/python3 -c "import fcntl, socket, struct; fcntl.ioctl(socket.socket(), 0x8914, struct.pack('16sH22x', b'lo', 0x49))"
await() { for _ in $(seq 600); do eval "$1" >/dev/null 2>&1 && return; sleep 0.1; done; return 1; }
start() { for n in 1 2 3; do ahead server --config site/server-$n/server.toml 2>>log & servers="$servers $!"; done; }
mount_as() { sed -i "s|~/share|$PWD/share|; s|~/.cache/ahead|$PWD/cache-$1|" "$1/client.toml"; ahead client --config "$1/client.toml" 2>>log & await "mountpoint share"; }
save_large() { seq -f "%01000g $1" 2000 | ahead run -- dd of="$1" conv=fsync iflag=fullblock bs=4M status=none; }

ahead cluster init site 127.0.0.1:7440 127.0.0.1:7450 127.0.0.1:7460
start
await "ahead cluster status site | grep '1 more may fail'"
for path in chip board; do ahead volume create site $path --owner 1001:1001; done
ahead user add site ann --ids 1001:1001 --days 3650
ahead user add site eve --ids 1002:1002 --days 3650
ahead user add site tape --backup --days 3650
ahead user revoke site eve
ahead quota set site board 10MiB
mkdir share
cp -a ann writer
mount_as writer
(cd share/chip && sh "$fill" && echo before | tee note >../board/note)
if [ "$2" = lists ]; then
  ahead user add site bob --ids 1003:1003 --days 3650
  (cd share/chip && sh "$(dirname "$fill")/lists.sh")
fi
if [ "$3" = packs ]; then
  (cd share/chip && save_large large)
  ahead volume create site gone && ahead volume delete site gone
fi
for path in / chip board; do ahead snapshot create site $path monday; done
mkdir shelf usb
ahead backup tape shelf/sunday ${3:+--snapshot monday}
echo after | tee share/chip/note >share/board/note
ahead backup site usb/monday --since shelf/sunday

# What is saved from here on is only in etcd and in its blobs.
kill $servers && wait $servers && servers= && start
await "ahead cluster status site | grep '1 more may fail'"
echo late >share/board/late
[ "$2" != lists ] || setfacl -m u:1003:- share/board/late
seq 20000 | dd of=share/chip/late conv=fsync bs=1M status=none
[ "$3" != packs ] || (cd share/chip && save_large large-and-late)
kill -9 $(for pid in $servers; do cat /proc/$pid/task/*/children; done) $servers
# etcd sets 64 MB aside for each of these.
find site -name 0.tmp -delete -o -name '*.wal' -exec fallocate --dig-holes {} ';'

# A single server has a log of another kind, whose segments become packs.
if [ "$3" = packs ]; then
  umount -cl share
  ahead cluster init single 127.0.0.1:7470
  ahead user add single root
  for name in large large-and-late; do
    [ ! "$single" ] || { kill $single && wait $single; }
    ahead server --config single/server-1/server.toml 2>>log & single=$!
    mountpoint -q share || mount_as root
    (cd share && save_large $name)
  done
  kill -9 $single
fi
tar -cS --sort=name site ann ${2:+bob} ${3:+single/server-1/data} eve tape shelf usb | xz -9e >"$1"
