# make-rpm has laid the files out already.
%global _rpmfilename %%{NAME}-%%{VERSION}-%%{RELEASE}.%%{ARCH}.rpm
%global _build_id_links none
%global _buildhost aheadfs.invalid
# What the rpm of RHEL 8.0 can unpack and check.
%global _binary_payload w6.gzdio
%global _binary_filedigest_algorithm 8

Name: aheadfs-client
Version: %{ahead_version}
Release: 1
Summary: Client of a network file system whose programs run ahead of the server
License: Apache-2.0 AND LGPL-2.1-only AND BSD-2-Clause AND BSD-3-Clause AND BSL-1.0 AND MIT
Requires: fuse3, util-linux

%description
Unmodified programs carry on from cached answers while the servers check
them, and are rolled back if an answer was stale. The package holds the
client and the administrator's commands, for RHEL 8 and 9 and their kin.

%post
# Starts nothing, and restarts nothing: a restart would end the users' jobs.
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
  modprobe -q tcp_bbr
  systemctl restart systemd-sysctl
fi || true

%files
%defattr(-,root,root)
/usr/bin/ahead
/usr/sbin/ahead-gateway
/usr/sbin/mount.aheadfs
/usr/libexec/aheadfs
/usr/lib/modules-load.d/*
/usr/lib/sysctl.d/*
/usr/lib/systemd/system/*
/usr/lib/systemd/user/*
/usr/share/bash-completion/completions/*
/usr/share/man/man?/*
%doc /usr/share/doc/aheadfs
%license /usr/share/licenses/aheadfs-client
