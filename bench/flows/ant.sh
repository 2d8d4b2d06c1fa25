# Ant and javac
create() {
  java_project 200
  echo '<project default="jar"><target name="jar"><delete dir="classes"/><delete file="app.jar"/><mkdir dir="classes"/>
    <javac srcdir="src/main/java" destdir="classes" includeantruntime="no"/><jar destfile="app.jar" basedir="classes"/>
    </target></project>' >build.xml
}
edit() { edit_java_project "$1"; }
work() { ant; }
check() { java -cp app.jar app.Main; }
