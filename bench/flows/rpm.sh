# rpmbuild, with its scripts that strip and check what has been installed
create() {
  c_project 30
  cat >app.spec <<'END'
Name: app
Version: 1
Release: 1
Summary: A made-up program
License: MIT
%description
None.
%build
ls src/*.c | xargs -P 8 -n 4 cc -O1 -c
cc -o app *.o
%install
install -D app %{buildroot}/usr/bin/app
install -D -m 644 -t %{buildroot}/usr/share/app src/*.c
%files
/usr/bin/app
/usr/share/app
END
}
edit() { edit_c_project "$1"; }
work() { rpmbuild -bb --build-in-place --define "_topdir $PWD/rpm" app.spec; }
check() { ./app; rpm -qlp rpm/RPMS/*/app-1-1.*.rpm | wc -l; }
