# latexmk typesets a specification of twelve chapters, with a table of contents and an index
create() {
  for i in $(seq 12); do
    { echo "\\chapter{Block $i}\\label{c$i}"; for j in $(seq 30); do echo "\\section{Port $j} See chapter \\ref{c$((j % 12 + 1))}\\index{port $j}."; done; } >"c$i.tex"
  done
  { printf '%s\n' '\documentclass{book}\usepackage{makeidx}\makeindex\begin{document}\tableofcontents'
    seq -f '\include{c%g}' 12; printf '%s\n' '\printindex\end{document}'; } >spec.tex
}
edit() { echo "\\section{Change $1}" >>c3.tex; }
work() { latexmk -pdf spec.tex; }
check() { cksum <spec.toc; }
