# Sourced by bin/tidemark and .ci/run. Locates a JDK without starting a JVM.

readonly MINIMUM_JAVA_VERSION=25

# Sets java_home to the directory $1, and java_version, if its release file declares at least MINIMUM_JAVA_VERSION.
select_jdk() {
  [[ -n $1 && -x $1/bin/java && -r $1/release ]] || return 1
  local line pattern='^JAVA_VERSION="(([0-9]+)[0-9.]*)'
  while IFS= read -r line || [[ -n $line ]]; do
    if [[ $line =~ $pattern ]] && ((BASH_REMATCH[2] >= MINIMUM_JAVA_VERSION)); then
      java_home=$1
      java_version=${BASH_REMATCH[1]}
      return 0
    fi
  done <"$1/release"
  return 1
}

# Sets java_home to the first suitable JDK; fails if there is none. TIDEMARK_JAVA_HOME, if set, is the only candidate.
find_jdk() {
  local candidate
  if [[ -n ${TIDEMARK_JAVA_HOME:-} ]]; then
    select_jdk "$TIDEMARK_JAVA_HOME"
    return
  fi
  select_jdk "${JAVA_HOME:-}" && return
  if candidate=$(type -P java); then
    candidate=$(readlink -f "$candidate")
    select_jdk "${candidate%/bin/java}" && return
  fi
  for candidate in /usr/lib/jvm/*; do
    select_jdk "$candidate" && return
  done
  [[ -x /usr/libexec/java_home ]] && select_jdk "$(/usr/libexec/java_home -v "$MINIMUM_JAVA_VERSION+" 2>/dev/null)"
}
