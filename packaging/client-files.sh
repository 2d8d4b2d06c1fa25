#!/bin/bash
# source client-files.sh PROGRAMS: what the Debian package and the RPM have in common. The caller sets `here` and `root`.
# shellcheck disable=SC2154
programs=$1

# Each writes its standard input to a path in the package.
put() { install -Dm644 /dev/stdin "$root/$1"; }
put_compressed() { gzip -9n | put "$1.gz"; }

# put_command PROGRAM. The programs find each other side by side, wherever one is linked from.
put_command() {
  mkdir -p "$root/usr/bin"
  ln -s "../libexec/aheadfs/$1" "$root/usr/bin"
  "$programs/$1" manual | put_compressed "usr/share/man/man1/$1.1"
  "$programs/$1" completion | put "usr/share/bash-completion/completions/$1"
}

# put_client PREFIX: the prefix of /sbin and /lib, which Debian 12's packages still name without /usr.
put_client() {
  install -Ds -t "$root/usr/libexec/aheadfs" "$programs"/ahead*
  put_command ahead
  put_compressed usr/share/man/man5/ahead.toml.5 <"$here/ahead.toml.5"
  put "$1/lib/systemd/system/ahead-host.service" <"$here/ahead-host.service"
  install -D -t "$root/$1/sbin" "$here/mount.aheadfs"
  install -D -t "$root/usr/sbin" "$here/ahead-gateway"
  put "$1/lib/systemd/system/ahead-gateway.service" <"$here/ahead-gateway.service"
  put usr/lib/systemd/user/ahead-client.service <"$here/ahead-client.service"
  put usr/lib/sysctl.d/30-aheadfs.conf <"$here/sysctl.conf"
  echo tcp_bbr | put usr/lib/modules-load.d/aheadfs.conf
  "$here/copy-docs" "$root/usr/share/doc/aheadfs"
  put_compressed usr/share/doc/aheadfs/changelog <"$here/../CHANGELOG.md"
}

version_of_programs() { "$programs/ahead" --version | cut -d' ' -f2; }
