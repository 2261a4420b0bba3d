# One image for the nodes, the Stripe adapter and the operator's commands. Build it in the folder of an unpacked release:
#   docker build -f deploy/container/Dockerfile -t larkspur:0.7.0 .
FROM eclipse-temurin:25-jdk

# A pod reads its machine's zone with these.
RUN apt-get update \
    && apt-get install -y --no-install-recommends curl jq \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 900 --no-create-home --shell /usr/sbin/nologin larkspur

COPY larkspur /opt/larkspur/
COPY lib /opt/larkspur/lib
COPY deploy/container /opt/larkspur/deploy/container
# The release's cache fits only the JDK that built it.
RUN /opt/larkspur/larkspur train

ENV PATH=/opt/larkspur:$PATH
USER 900:900
EXPOSE 8080 8180
ENTRYPOINT ["/opt/larkspur/larkspur"]
