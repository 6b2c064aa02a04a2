# From the repository's root: docker build --file deploy/Dockerfile --tag crankworks:0.1.0 .

FROM node:22-bookworm-slim AS console
WORKDIR /source/console
COPY console/ ./
RUN npm ci && npm run build

FROM rust:1.95-bookworm AS crank
WORKDIR /source
COPY . .
COPY --from=console /source/console/dist console/dist
# As `cargo xtask build` does it.
ENV RUSTFLAGS="-Cprofile-use=/source/crates/cli/crank.profdata -Cllvm-args=-no-pgo-warn-mismatch"
RUN cargo build --profile optimised --target host-tuple --locked --package crank

FROM debian:bookworm-slim
# For the shared store, and the servers that actors call.
COPY --from=crank /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=crank /source/target/*/optimised/crank /usr/local/bin/
RUN install --directory --owner 7401 --group 7401 /var/lib/crank
USER 7401:7401
# The node makes its own folder inside the volume, since it must own that and find it empty.
ENV CRANK_DATA_DIR=/var/lib/crank/node \
    CRANK_HTTP=0.0.0.0:7401 \
    CRANK_PEER_LISTEN=0.0.0.0:7501 \
    CRANK_LOG_FORMAT=json
VOLUME /var/lib/crank
EXPOSE 7401 7501
ENTRYPOINT ["crank"]
CMD ["node"]
