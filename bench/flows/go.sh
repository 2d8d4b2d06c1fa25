# Go, whose cache is in the home folder
create() {
  printf 'module app\ngo 1.19\n' >go.mod
  mkdir common
  edit 0
  for n in $(seq 30); do
    mkdir "p$n"
    printf 'package p%s\nimport "app/common"\nfunc Value() int { return %s * common.Scale }\n' "$n" "$n" >"p$n/p.go"
    printf 'package p%s\nimport "testing"\nfunc TestValue(t *testing.T) { if Value() == 0 { t.Fail() } }\n' "$n" >"p$n/p_test.go"
  done
  printf 'package main\nimport ("fmt"\n%s)\nfunc main() { fmt.Println(0 %s) }\n' "$(seq -f '"app/p%g"' 30)" \
    "$(seq -f '+ p%g.Value()' 30 | xargs)" >main.go
}
edit() { printf 'package common\nconst Scale = %s\n' $(($1 + 1)) >common/common.go; }
work() { go build -o app .; go test ./...; }
check() { ./app; }
