<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.interlock</groupId>
    <artifactId>interlock-parent</artifactId>
    <version>1.0.0</version>
  </parent>
  <artifactId>interlock-benchmarks</artifactId>
  <description>Microbenchmarks and design alternatives.</description>

  <dependencies>
    <dependency>
      <groupId>io.interlock</groupId>
      <artifactId>interlock-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
