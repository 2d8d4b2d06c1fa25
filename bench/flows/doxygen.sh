# Doxygen, ctags and cscope: tools that read the whole tree and write indexes
create() {
  c_project 120
  printf 'INPUT = src\nEXTRACT_ALL = YES\nSOURCE_BROWSER = YES\nGENERATE_LATEX = NO\nHAVE_DOT = NO\n' >Doxyfile
}
edit() { edit_c_project "$1"; }
work() { doxygen; ctags -R src; cscope -Rbq -s src; }
check() { grep -c . tags; grep -o 'SCALE&#160;&#160;&#160;[0-9]*' html/common_8h.html; }
