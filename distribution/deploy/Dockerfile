# The build context is the unpacked distribution archive:
#   docker build --file deploy/Dockerfile --tag tidemark .
FROM eclipse-temurin:25-jre

RUN groupadd --gid 7400 tidemark \
    && useradd --uid 7400 --gid 7400 --no-create-home --home-dir /nonexistent tidemark \
    && install --directory --owner tidemark --group tidemark --mode 0700 /var/lib/tidemark /var/lib/tidemark-markers

COPY bin /opt/tidemark/bin
COPY conf /opt/tidemark/conf
COPY lib /opt/tidemark/lib
ENV PATH=/opt/tidemark/bin:$PATH

USER 7400:7400
VOLUME /var/lib/tidemark /var/lib/tidemark-markers
# Native protocol, Kafka and HTTP.
EXPOSE 7400 7401 7402

# The script replaces itself with the JVM, which therefore receives the SIGTERM of `docker stop`.
ENTRYPOINT ["tidemark"]
CMD ["server", "--config", "/etc/tidemark/node.properties"]
