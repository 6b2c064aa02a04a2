#!/bin/sh
# Cargo runs the compiler through this, so that a crate's code does not depend on where its package lies.
#
# The package's folder and its build script's get fixed names in panic messages. And Cargo's hash of a local package, which is in the
# crate's symbols, gives way to its name and version, since that hash covers any path outside the workspace.
package=$CARGO_PKG_NAME-$CARGO_PKG_VERSION
case $CARGO_MANIFEST_DIR in
'') exec "$@" ;;
"$CRANK_FETCHED_PACKAGES"/*) ;;
*)
    for word; do
        shift
        case $word in metadata=*) word=metadata=$package ;; esac
        set -- "$@" "$word"
    done
    ;;
esac
exec "$@" "--remap-path-prefix=$CARGO_MANIFEST_DIR=/crates/$package" \
    ${OUT_DIR:+"--remap-path-prefix=$OUT_DIR=/crates/$package/out"}
