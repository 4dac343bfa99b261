# The image of deploy/helm/relay. "make image" builds the same one without Docker.
FROM golang:1.26-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends bird2
WORKDIR /src
COPY . .
RUN scripts/image.sh fill /image

FROM scratch
COPY --from=build /image /
ENV PATH=/usr/bin
CMD ["relay"]
