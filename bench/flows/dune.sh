# Dune and OCaml
create() {
  echo '(lang dune 2.9)' >dune-project
  echo '(executable (name main))' >dune
  edit 0
  for n in $(seq 80); do echo "let value = List.fold_left (+) 0 (List.init $n (fun x -> x * Common.scale))" >"m$n.ml"; done
  echo "let () = print_int (0 $(seq -f '+ M%g.value' 80 | xargs))" >main.ml
}
edit() { printf 'let scale = %s\nlet edit%s = ()\n' $(($1 + 1)) "$1" >common.ml; }
work() { dune build ./main.exe; }
check() { _build/default/main.exe; }
