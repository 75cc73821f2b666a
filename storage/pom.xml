<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.tidemark</groupId>
    <artifactId>tidemark-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>tidemark-storage</artifactId>
  <description>Segments, indexes, the flush pipeline, recovery and the snapshot store.</description>

  <properties>
    <test.jvm.options>${test.jvm.cpu-bound.options}</test.jvm.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.tidemark</groupId>
      <artifactId>tidemark-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- SimulatedFileSystem has a jar of its own, so that the simulator can use it and the product lacks it. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <configuration>
              <excludes>
                <exclude>io/tidemark/simulation/**</exclude>
              </excludes>
            </configuration>
          </execution>
          <execution>
            <id>simulated-disk</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>simulated-disk</classifier>
              <includes>
                <include>io/tidemark/simulation/**</include>
              </includes>
            </configuration>
          </execution>
          <execution>
            <id>simulated-disk-tests</id>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <includes>
                <include>io/tidemark/simulation/**</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
