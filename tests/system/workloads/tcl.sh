cat >flow.tcl <<'END'
file mkdir work
foreach n {1 2 3} { set file [open work/$n.txt w]; puts $file [expr {$n * $n}]; close $file }
file copy work copy; file rename copy/1.txt copy/4.txt
puts [exec cat {*}[lsort [glob copy/*]] | tr \n " "]
set pipe [open "|cat work/3.txt"]
fileevent $pipe readable { set line [gets $pipe] }
vwait line; close $pipe; puts $line
file delete -force work; puts [lsort [glob *]]
END
tclsh flow.tcl
