# Cargo, on a workspace of twelve crates
export PATH=/usr/bin:$PATH # Debian's, and not one from the home folder
crate() { mkdir -p "$1/src"; printf '[package]\nname = "%s"\nversion = "1.0.0"\nedition = "2021"\n[dependencies]\n' "$1" >"$1/Cargo.toml"; }
create() {
  printf '[workspace]\nmembers = ["app"]\n' >Cargo.toml
  crate common
  crate app
  edit 0
  for n in $(seq 10); do
    crate "p$n"
    echo 'common = { path = "../common" }' >>"p$n/Cargo.toml"
    echo "pub fn value() -> u64 { (0..$n).map(|x| x * common::SCALE).collect::<std::collections::BTreeSet<_>>().iter().sum() }
      #[test] fn is_small() { assert!(value() < 9999) }" >"p$n/src/lib.rs"
    echo "p$n = { path = \"../p$n\" }" >>app/Cargo.toml
  done
  echo "fn main() { println!(\"{}\", 0 $(seq -f '+ p%g::value()' 10 | xargs)) }" >app/src/main.rs
}
edit() { echo "pub const SCALE: u64 = $(($1 + 1));" >common/src/lib.rs; }
work() { cargo build --offline; cargo test --offline --workspace; }
check() { target/debug/app; }
