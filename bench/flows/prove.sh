# Perl's MakeMaker and prove
create() {
  mkdir lib t
  edit 0
  echo 'use ExtUtils::MakeMaker; WriteMakefile(NAME => "Common", VERSION => 1)' >Makefile.PL
  for n in $(seq 120); do
    echo "use Test::More; use File::Temp; use Common; my \$f = File::Temp->new; print \$f $n; close \$f;
      ok(-s \$f->filename); ok(Common::scale()); done_testing" >"t/$n.t"
  done
}
edit() { echo "package Common; sub scale { $(($1 + 1)) } 1" >lib/Common.pm; }
work() { perl Makefile.PL; make; prove -b -j4 --state=save t; }
check() { perl -Mblib -MCommon -e 'print Common::scale'; grep -c 'last_result: 0' .prove; }
