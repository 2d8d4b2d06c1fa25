# dpkg-buildpackage
create() {
  mkdir -p app/debian
  cd app
  c_project 40
  printf '%s\n' 'Source: app' 'Maintainer: Nobody <nobody@example.com>' 'Rules-Requires-Root: no' '' 'Package: app' \
    'Architecture: any' 'Depends: ${shlibs:Depends}' 'Description: an example' >debian/control
  printf 'app (1) unstable; urgency=low\n\n  * First.\n\n -- Nobody <nobody@example.com>  Mon, 01 Jan 2024 00:00:00 +0000\n' >debian/changelog
  printf '%s\n' '#!/usr/bin/make -f' 'clean:; rm -rf debian/tmp' 'build build-arch build-indep:;' \
    'binary:; mkdir -p debian/tmp/DEBIAN debian/tmp/bin; gcc -O1 -o debian/tmp/bin/app src/*.c; dpkg-shlibdeps debian/tmp/bin/app; dpkg-gencontrol; dpkg-deb --root-owner-group -b debian/tmp ..' >debian/rules
  chmod +x debian/rules
}
edit() { cd app; edit_c_project "$1"; }
work() { cd app; dpkg-buildpackage -b -us -uc; }
check() { app/debian/tmp/bin/app; dpkg-deb -f app_1_*.deb Depends; }
