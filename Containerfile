# docs/deployment.md says what of this is tested.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN deploy/package /packages

FROM debian:bookworm-slim
RUN --mount=from=build,source=/packages,target=/packages \
    apt-get update && apt-get install -y --no-install-recommends /packages/*.deb && rm -rf /var/lib/apt/lists/*
USER mesa
WORKDIR /var/lib/mesa
VOLUME /var/lib/mesa
ENTRYPOINT ["mesa"]
CMD ["demo"]
