# Snakemake runs three stages over twenty samples
create() {
  mkdir in; for i in $(seq 20); do seq "$i" 3 60000 >"in/$i"; done
  cat >Snakefile <<'END'
rule all:
    input: expand("sums/{n}", n=range(1, 21))
    output: "total"
    shell: "cat {input} >{output}"
rule scale:
    input: "in/{n}", "gain"
    output: temp("scaled/{n}")
    shell: "awk -v k=$(cat gain) '{{ print $1 * k }}' {input[0]} >{output}"
rule add:
    input: "scaled/{n}"
    output: "sums/{n}"
    shell: "sort -n {input} | cksum >{output}"
END
  edit 0
}
edit() { echo $(($1 + 2)) >gain; }
work() { snakemake -c4; }
check() { cksum <total; }
